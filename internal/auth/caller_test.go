package auth

import "testing"

func TestEveryAdminCallIsLogged(t *testing.T) {
	for i := range 256 {
		method := uint8(i)
		onlyAdmin := Admin.MayCall(method) == nil && Read.MayCall(method) != nil && Write.MayCall(method) != nil
		if _, logged := adminActs[method]; logged != onlyAdmin {
			t.Errorf("method %d: it needs the admin right: %v; it is in adminActs: %v", method, onlyAdmin, logged)
		}
	}
}

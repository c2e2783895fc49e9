package auth

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// expect sends "METHOD URL" with headers of the form "Name: value" straight to the guard.
func expect(t *testing.T, status int, guard *Guard, right Right, line string, headers ...string) {
	t.Helper()
	method, url, _ := strings.Cut(line, " ")
	request := httptest.NewRequest(method, url, nil)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response := httptest.NewRecorder()
	guard.Require(right, noContent).ServeHTTP(response, request)
	if response.Code != status {
		t.Errorf("%s %q: got %d %s, want %d", line, headers, response.Code, response.Body, status)
	}
	if response.Code == http.StatusNoContent {
		return
	}
	var body struct{ Code, Message, Error string }
	if err := json.Unmarshal(response.Body.Bytes(), &body); err != nil || body.Code == "" || body.Message == "" || body.Error == "" {
		t.Errorf("%s: the body is %s", line, response.Body)
	}
	if asks := strings.HasPrefix(response.Header().Get("WWW-Authenticate"), "Basic "); asks != (status == 401) {
		t.Errorf("%s: asks for a password: %v", line, asks)
	}
}

func TestTokenForms(t *testing.T) {
	dir := create(t)
	_, guard, err := ForNode(dir)
	must(t, err)
	const post = "POST https://db.test/write?db=x"
	for token, status := range map[string]int{
		tokenIn(t, dir, Write): 204, tokenIn(t, dir, Admin): 204, tokenIn(t, dir, Read): 403, "mtl_WRONG": 401, "": 401,
	} {
		expect(t, status, guard, Write, post+"&u=telegraf&p="+token)
		for _, value := range []string{
			"Token " + token, "bearer " + token, "Token telegraf:" + token,
			"Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+token)),
		} {
			expect(t, status, guard, Write, post, "Authorization: "+value)
		}
	}
	admin, write := "Authorization: Token "+tokenIn(t, dir, Admin), "Authorization: Token "+tokenIn(t, dir, Write)
	expect(t, 401, guard, Any, "GET https://localhost/")
	expect(t, 204, guard, Any, "GET https://db.test/", write)
	expect(t, 403, guard, Peer, post, admin)
	expect(t, 401, guard, Read, "GET https://db.test/", write, "Sec-Fetch-Site: none", "Sec-Fetch-Mode: navigate")
	expect(t, 403, guard, Write, post, admin, "Sec-Fetch-Site: cross-site")
}

func TestPlainNodeServesOnlyItsOwnPages(t *testing.T) {
	_, plain, err := ForNode("")
	must(t, err)
	const post, get = "POST http://127.0.0.1:8420/write", "GET http://localhost:8420/v1/points"
	link := []string{"Sec-Fetch-Site: cross-site", "Sec-Fetch-Mode: navigate", "Sec-Fetch-Dest: document"}
	for _, guard := range []*Guard{plain, nil} {
		expect(t, 204, guard, Admin, post)
		expect(t, 204, guard, Write, post, "Authorization: Token ignored")
		expect(t, 204, guard, Read, "GET http://[::1]:8420/")
		expect(t, 204, guard, Write, post, "Sec-Fetch-Site: same-origin", "Origin: http://127.0.0.1:8420")
		expect(t, 204, guard, Write, post, "Origin: http://127.0.0.1:8420")
		expect(t, 204, guard, Read, get, "Sec-Fetch-Site: none")
		expect(t, 204, guard, Read, "GET http://localhost:8420/", link...)

		expect(t, 403, guard, Read, get, link...)
		expect(t, 403, guard, Write, "POST http://localhost:8420/", link...)
		expect(t, 403, guard, Read, "GET http://localhost:8420/", link[0], link[1], "Sec-Fetch-Dest: iframe")
		expect(t, 403, guard, Read, get, "Sec-Fetch-Site: same-site")
		expect(t, 403, guard, Write, post, "Origin: http://127.0.0.1:3000")
		expect(t, 403, guard, Write, post, "Origin: null")
		expect(t, 403, guard, Read, "GET http://rebound.test:8420/v1/points", "Sec-Fetch-Site: same-origin")
		expect(t, 403, guard, Read, "GET http://0.0.0.0:8420/v1/points")
	}
}

func FuzzGuard(f *testing.F) {
	f.Add("Token user:guess", "p=guess", "http://localhost")
	f.Add("Basic dTpw", "p=%zz", "null")
	f.Fuzz(func(t *testing.T, authorization, query, origin string) {
		guard := new(Guard)
		guard.current.Store(&credentials{tokens: map[digest]*grant{digestOf("mtl_" + rand.Text()): newGrant(holder{Admin, "admin"})}})
		request := httptest.NewRequest(http.MethodGet, "http://localhost/v1/status", nil)
		request.URL.RawQuery = query
		request.Header = http.Header{"Authorization": {authorization}, "Origin": {origin}}
		response := httptest.NewRecorder()
		guard.Require(Read, noContent).ServeHTTP(response, request)
		if response.Code != http.StatusUnauthorized && response.Code != http.StatusForbidden {
			t.Errorf("got %d without the token", response.Code)
		}
	})
}
